package wire

import "floodlight.example/floodlight/internal/mesh/message"

// Inquiry is the keys of a FlowKeep that a full phone passes on.
type Inquiry struct {
	Ways uint8 // how many phones may yet be asked
	Keys []message.Key
}

// AppendInquiry appends what follows a FlowInquiry, for at most MaxKeys keys.
func AppendInquiry(to []byte, q Inquiry) []byte { return AppendKeys(append(to, q.Ways), q.Keys) }

// ParseInquiry reads what AppendInquiry wrote.
func ParseInquiry(payload []byte) (Inquiry, error) {
	if len(payload) == 0 {
		return Inquiry{}, ErrMalformed
	}
	keys, err := ParseKeys(payload[1:], nil)
	return Inquiry{payload[0], keys}, err
}
