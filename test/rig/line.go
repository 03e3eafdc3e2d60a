//go:build unix

package rig

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"io"
	"net/http"
	"time"
)

// lineIdle is well within the time after which a node may close a line that has asked nothing.
const lineIdle = 10 * time.Second

// A line is a connection to the inbox that has left HTTP, as the API's manual lays it out.
type line struct {
	conn     io.ReadWriteCloser // or nil
	to       *process
	answered time.Time
}

func (l *line) close() {
	if l.conn != nil {
		l.conn.Close()
		l.conn = nil
	}
}

// exchange asks on the line, and gives the answer as HTTP would have. It calls dial if there is no line.
func (l *line) exchange(ctx context.Context, p *process, receipt string, limit int, dial func() (*http.Response, error)) (*http.Response, error) {
	if l.to != p || receipt == "" || time.Since(l.answered) > lineIdle {
		l.close()
	}
	var ask []byte
	if l.conn != nil {
		ask, _ = hex.DecodeString(receipt) // the node has given it, or beginAfresh
		ask = binary.BigEndian.AppendUint16(ask, uint16(limit))
	} else if response, err := dial(); err != nil || response.StatusCode != http.StatusSwitchingProtocols {
		return response, err
	} else {
		l.conn, l.to = response.Body.(io.ReadWriteCloser), p
	}
	conn := l.conn
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	response, err := askOnLine(conn, ask)
	l.answered = time.Now()
	return response, err
}

func askOnLine(conn io.ReadWriter, ask []byte) (*http.Response, error) {
	if _, err := conn.Write(ask); err != nil {
		return nil, err
	}
	var head struct {
		Status uint16
		Length uint32
	}
	if err := binary.Read(conn, binary.BigEndian, &head); err != nil {
		return nil, err
	}
	body := make([]byte, head.Length)
	if _, err := io.ReadFull(conn, body); err != nil {
		return nil, err
	}
	return &http.Response{StatusCode: int(head.Status), Body: io.NopCloser(bytes.NewReader(body))}, nil
}
