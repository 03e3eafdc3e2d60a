# A link with a pin in another form was read by its view

**Found by** a model tester. Bing's `ppois` and Google's `cid` were passed over, and the middle of the map went out with no question. "Long -76.421, 38.314" went out as Antarctica.

**Cause.** Those keys were unknown, and a lone label did not order the axes.

**Fix.** Such pins are read, and a place's id makes the view a question. A lone label orders the axes if it comes first, and otherwise both orders are offered.

**Test.** Rows of `TestPositionsAsPeopleWriteThem`. **Cost.** "38.3, lon -76.4" is now asked about. A form that is still unknown is still read by its view.
