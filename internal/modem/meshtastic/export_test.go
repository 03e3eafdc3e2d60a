package meshtastic

var ChannelOf = channelOf
