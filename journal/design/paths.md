# A path for each link
