package segment

// Effect is what a message does to whether its call is open.
type Effect uint8

// The effects.
const (
	NoEffect Effect = iota
	Cancels         // it ends the call if it has the key and the device of the first message
	Closes          // it ends the call if its key is trusted
	Retracts        // it may undo an end if its key is trusted
	Revives         // it may undo an end, whoever has sent it
)
