package part

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
)

const (
	// KeyBytes is about what a key takes in a list on the wire.
	KeyBytes = 9
	// VainShare holds each way of looking for what nobody may have to one part in so many of the radio.
	VainShare = 100
	// VainBytes is the airtime that each key asked about in vain is charged, for both ways.
	VainBytes = VainShare * 2 * KeyBytes
	// LeastAnswerCost is what an answer that brings nothing is charged, for the reading.
	LeastAnswerCost = 100 * time.Millisecond
)

const framingBytes = 30

// AirBytes is what one copy of a message takes from a radio, with its framing and retries.
func (b *Base) AirBytes(m *message.Message) int {
	return (b.Queue.Size(m) + framingBytes) * 11 / 10
}

// LinkBytes is what a message of so many AirBytes adds to a link's stream.
func LinkBytes(airBytes float64) float64 {
	const recordBytes = 6
	return max(airBytes*10/11-framingBytes, 0) + recordBytes
}

// Smooth moves an average toward a new reading, with a memory given in seconds.
func Smooth(average *float64, reading, elapsed, memory float64) {
	*average += (reading - *average) * elapsed / (elapsed + memory)
}
