package meshtastic

// The few fields of the device's client API that a gateway needs, by the message that has them.
const (
	ToPacket     Field = 1
	ToWantConfig Field = 3
	ToHeartbeat  Field = 7

	FromPacket    Field = 2
	FromOwnInfo   Field = 3
	FromNodeInfo  Field = 4
	FromConfig    Field = 5
	FromConfigEnd Field = 7
	FromRebooted  Field = 8
	FromQueue     Field = 11

	PacketFrom    Field = 1
	PacketTo      Field = 2
	PacketChannel Field = 3
	PacketData    Field = 4
	PacketSealed  Field = 5
	PacketID      Field = 6
	PacketWantAck Field = 10

	DataPort    Field = 1
	DataPayload Field = 2
	DataAnswers Field = 6

	NodeNumber   Field = 1
	NodeUser     Field = 2
	NodePosition Field = 3
	UserName     Field = 2
	UserLicensed Field = 6

	PositionLat  Field = 1
	PositionLon  Field = 2
	PositionTime Field = 4
	PositionBits Field = 23

	RoutingError Field = 3

	ConfigLoRa Field = 6

	LoRaUsesPreset Field = 1
	LoRaPreset     Field = 2
	LoRaBandwidth  Field = 3
	LoRaSpreading  Field = 4
	LoRaCoding     Field = 5
	LoRaRegion     Field = 7
	LoRaSends      Field = 9
)

// Ports say what a packet's payload is.
const (
	TextPort     = 1
	PositionPort = 3
	UserPort     = 4
	RoutingPort  = 5
	PrivatePort  = 256
)

// Everyone is the address of a broadcast.
const Everyone = 1<<32 - 1
