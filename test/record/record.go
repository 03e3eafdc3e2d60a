// Package record is what the outside check writes down: every request of its clients with its
// answer, and every fault, in the order in which they ended.
package record

import (
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	json "github.com/go-json-experiment/json/v1"
)

// Op says what an event is.
type Op string

// What is done to the mesh.
const (
	Wire    Op = "wire"    // Node and Peer are in range of each other
	Cut     Op = "cut"     // nothing passes between Node and Peer
	Heal    Op = "heal"    // undoes one Cut
	Slow    Op = "slow"    // the rate between Node and Peer changes
	Start   Op = "start"   // the process is about to be started
	Kill    Op = "kill"    // the process is about to be ended
	Exit    Op = "exit"    // the process has ended; Err says what was wrong with that
	Pause   Op = "pause"   // SIGSTOP
	Resume  Op = "resume"  // SIGCONT
	Backup  Op = "backup"  // a copy of the node's folder begins
	Restore Op = "restore" // that copy replaces the folder
	Wipe    Op = "wipe"    // the folder is removed
	Corrupt Op = "corrupt" // one byte of the log is changed
	Clone   Op = "clone"   // the folder, which has not run yet, is a copy of Peer's
	Upgrade Op = "upgrade" // the stopped node's program, of an earlier release, is replaced
	Halfway Op = "halfway" // the last kill has left the folder partly converted
	Unkey   Op = "unkey"   // a converted folder loses files of keys, which alone say what the earlier release handed over
	Reindex Op = "reindex" // any folder loses files of keys, which the node must make again from its logs
	Crowd   Op = "crowd"   // stalled clients begin to hold more connections than the node allows
	Clear   Op = "clear"   // they have gone
	Level   Op = "level"   // the mesh has had its time to link and agree
	Forget  Op = "forget"  // a new application, which has nothing, takes over the inbox
	Trust   Op = "trust"   // the folder is made to trust Origin's key, as one office with the others
	Tally   Op = "tally"   // the mesh is level, and every feed and list of notices has just been read
	Expect  Op = "expect"  // the act is pointless unless the verdict counts one of Count
	End     Op = "end"     // the load has stopped, and the mesh has had its time to settle
)

// What clients do.
const (
	Send    Op = "send"    // POST /v1/messages
	Take    Op = "take"    // POST /v1/inbox
	Reopen  Op = "reopen"  // POST /v1/inbox/resume
	Stream  Op = "stream"  // an event of the history stream
	History Op = "history" // all of history, read page by page
	Witness Op = "witness" // what is new in history, while the node's viewer is kept away
	Feed    Op = "feed"    // GET /v1/calls, from the last cursor
	Board   Op = "board"   // GET /page/board, for the latest calls sent here
	Status  Op = "status"  // GET /v1/status
	Notices Op = "notices" // GET /v1/notices
	Try     Op = "try"     // a request to Path in some Role, for its status alone
	Preview Op = "preview" // GET /v1/exercise
	Ending  Op = "ending"  // POST /v1/exercise/end, for the latest preview
	Undo    Op = "undo"    // POST /v1/exercise/undo
)

// Runaway is the device of a visitor that sends without end.
const Runaway = "~runaway"

// Message is a message as a client was given it.
type Message struct {
	ID     string `json:"id"`
	Digest string `json:"digest"` // of the kind and the body
	Origin string `json:"origin"` // the start of the sender's key
	Next   string `json:"next,omitempty"`
	Late   bool   `json:"late,omitempty"`
}

// Call is a call for help as the feed or the page gave it, or a reply on the page.
type Call struct {
	ID     string `json:"id"`
	State  string `json:"state"`
	Passed bool   `json:"passed,omitempty"`
}

// Word is what a message says about a call or a notice, in the page's format.
type Word struct {
	Act   string `json:"act,omitempty"`
	Call  string `json:"call,omitempty"`
	Topic string `json:"topic,omitempty"`
	Seq   int    `json:"seq,omitempty"`
}

// Notice is an entry of the list of notices.
type Notice struct {
	ID         string `json:"id"`
	Topic      string `json:"topic"`
	Seq        int    `json:"seq"`
	Withdrawal *struct {
		ID string `json:"id"`
	} `json:"withdrawal,omitempty"`
}

// Link is an entry of a status's links.
type Link struct {
	Peer string  `json:"peer"`
	AgeS float64 `json:"age_s"`
}

// State is the part of a status that the check uses.
type State struct {
	Identity     string `json:"identity"`
	Addr         string `json:"addr"`
	Links        []Link `json:"links"`
	Alone        bool   `json:"alone"`
	CatchingUp   bool   `json:"catching_up"`
	Messages     int    `json:"messages"`
	DiskFull     bool   `json:"disk_full"`
	Damaged      int    `json:"damaged"`
	SharedKey    bool   `json:"shared_key"`
	Missing      int    `json:"missing"`
	Unavailable  int    `json:"unavailable"`
	GivenUp      int    `json:"given_up"`
	DiskBytes    int    `json:"disk_bytes"`
	DiskRefusing bool   `json:"disk_refusing"`
	OtherVersion int    `json:"other_version,omitempty"`
}

// Event is one line of a record. Times count from the start of the act.
type Event struct {
	Op    Op            `json:"op"`
	At    time.Duration `json:"at_ns"`
	Began time.Duration `json:"began_ns,omitempty"`
	Node  int           `json:"node"`
	Peer  int           `json:"peer,omitempty"`

	MaxLinks int    `json:"max_links,omitempty"`
	Quota    int    `json:"quota_bytes,omitempty"`
	Earlier  bool   `json:"earlier,omitempty"` // the program is of an earlier release
	Gently   bool   `json:"gently,omitempty"`  // the signal is SIGTERM
	Count    string `json:"count,omitempty"`
	Stuck    []int  `json:"stuck,omitempty"` // nodes that were catching up even when every lost folder had joined the mesh, after its end

	Exposed     []string `json:"exposed,omitempty"`      // files of the folder that others could open, when the process ended
	FolderBytes int      `json:"folder_bytes,omitempty"` // while the process was stopped or paused

	Code        int    `json:"code,omitempty"` // HTTP's, or 0 if no whole answer came
	Err         string `json:"err,omitempty"`  // the answer's code, or why none came
	RetryAfterS int    `json:"retry_after_s,omitempty"`
	GaveUp      bool   `json:"gave_up,omitempty"` // the client hung up before the answer came

	Kind   string `json:"kind,omitempty"`
	Key    string `json:"key,omitempty"`
	Bytes  int    `json:"bytes,omitempty"`
	Digest string `json:"digest,omitempty"`
	Origin string `json:"origin,omitempty"`
	ID     string `json:"id,omitempty"`
	Word   Word   `json:"word,omitzero"`

	Role   string `json:"role,omitempty"` // on a shelter's address, or empty on the node's own
	Device string `json:"device,omitempty"`
	Path   string `json:"path,omitempty"`

	Messages  []Message `json:"messages,omitempty"`
	OnLine    bool      `json:"on_line,omitempty"`  // the inbox's connection had left HTTP
	Gap       bool      `json:"gap,omitempty"`      // the answer had "skipped"
	Skipped   []Message `json:"skipped,omitempty"`  // what history had there
	Dropped   bool      `json:"dropped,omitempty"`  // the application lost the answer before keeping it
	Listed    int       `json:"listed,omitempty"`   // ids in a resume
	GivenUp   int       `json:"given_up,omitempty"` // all that the answer counted under that name
	Calls     []Call    `json:"calls,omitempty"`
	Missed    bool      `json:"missed,omitempty"`
	Restarted bool      `json:"restarted,omitempty"`
	Notices   []Notice  `json:"notices,omitempty"`
	State     *State    `json:"state,omitempty"`
}

// Write saves events as gzipped JSON, one a line.
func Write(path string, events []Event) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	zipped := gzip.NewWriter(file)
	lines := json.NewEncoder(zipped)
	for i := 0; i < len(events) && err == nil; i++ {
		err = lines.Encode(&events[i])
	}
	return errors.Join(err, zipped.Close(), file.Close())
}

// Read loads what Write saved.
func Read(path string) ([]Event, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	zipped, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	var events []Event
	for lines := json.NewDecoder(zipped); ; {
		var e Event
		if err := lines.Decode(&e); errors.Is(err, io.EOF) {
			return events, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s: line %d: %w", path, len(events)+1, err)
		}
		events = append(events, e)
	}
}
