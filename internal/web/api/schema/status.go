package schema

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/gatewayhost"
)

// Status is a snapshot of a node. Its fields are those of floodlight.Status.
type Status struct {
	Version       string   `json:"version"`
	Identity      string   `json:"identity"`
	Fingerprint   string   `json:"fingerprint"`
	Folder        string   `json:"folder,omitzero"`
	Earlier       []string `json:"earlier_identities,omitzero"`
	SharedKey     bool     `json:"shared_key"`
	Addr          string   `json:"addr"`
	RadioKey      string   `json:"radio_key,omitzero"`
	UptimeSeconds float64  `json:"uptime_s"`
	// Now is the node's clock, to the second. A client takes it from the answer's Date, if there is one.
	Now time.Time `json:"-"`

	Links         []Link       `json:"links"`
	Closed        []ClosedLink `json:"closed"`
	MaxLinks      int          `json:"max_links"`
	BitsPerSecond int64        `json:"bits_per_s"`
	Alone         bool         `json:"alone"`
	CatchingUp    bool         `json:"catching_up"`
	Missing       int          `json:"missing"`
	Unavailable   int          `json:"unavailable"`
	MeshFull      bool         `json:"mesh_full"`
	Throttled     bool         `json:"throttled"`

	OtherVersion    int  `json:"other_version"`
	Rationed        bool `json:"rationed"`
	BeyondThinLines int  `json:"beyond_thin_lines"`

	Cluster string `json:"cluster"`
	Root    bool   `json:"root"`
	Hops    int    `json:"hops"`

	Messages     int               `json:"messages"`
	End          floodlight.Cursor `json:"end,string"`
	DiskBytes    int64             `json:"disk_bytes"`
	DiskLimit    int64             `json:"disk_limit"`
	DiskFull     bool              `json:"disk_full"`
	DiskRefusing bool              `json:"disk_refusing"`
	GivenUp      int               `json:"given_up"`
	KeptSince    time.Time         `json:"kept_since,omitzero"`
	SOSKeptSince time.Time         `json:"sos_kept_since,omitzero"`
	Damaged      int               `json:"damaged"`
	TrustFault   string            `json:"trust_fault,omitzero"`

	Gateway *gatewayhost.Status `json:"gateway,omitzero"`

	Counters Counters                     `json:"counters"`
	Reasons  map[string]map[string]uint64 `json:"reasons"`
}

// Link describes a link that is up.
type Link struct {
	Peer             string          `json:"peer"`
	Eager            bool            `json:"eager"`
	Parent           bool            `json:"parent"`
	RoundTripSeconds float64         `json:"round_trip_s"`
	AgeSeconds       float64         `json:"age_s"`
	Queued           int             `json:"queued"`
	Path             floodlight.Path `json:"path"`
	BitsPerSecond    int64           `json:"bits_per_s,omitzero"`
	Beyond           int             `json:"beyond"`
}

// ClosedLink describes a link that has ended.
type ClosedLink struct {
	Peer       string  `json:"peer"`
	Cause      string  `json:"cause"`
	AgoSeconds float64 `json:"ago_s"`
}

// Counters only ever grow, from zero at the node's start.
type Counters struct {
	Saved         uint64 `json:"saved"`
	Handed        uint64 `json:"handed"`
	Received      uint64 `json:"received"`
	Duplicates    uint64 `json:"duplicates"`
	Invalid       uint64 `json:"invalid"`
	Pulled        uint64 `json:"pulled"`
	Refused       uint64 `json:"refused"`
	Dials         uint64 `json:"dials"`
	BytesSent     uint64 `json:"bytes_sent"`
	BytesReceived uint64 `json:"bytes_received"`
	Syncs         uint64 `json:"syncs"`
	FailedSyncs   uint64 `json:"failed_syncs"`
}

// FromStatus makes the document of a node's status.
func FromStatus(s floodlight.Status, version string) Status {
	doc := Status{
		Version: version, Identity: hex.EncodeToString(s.Identity), Fingerprint: s.Fingerprint, SharedKey: s.SharedKey,
		Addr: hex64(uint64(s.Addr)), UptimeSeconds: s.Uptime.Seconds(),
		RadioKey: s.RadioKey, Rationed: s.Rationed, BeyondThinLines: s.BeyondThinLines,
		MaxLinks: s.MaxLinks, Alone: s.Alone, CatchingUp: s.CatchingUp, Missing: s.Missing, MeshFull: s.MeshFull, Throttled: s.Throttled,
		Cluster: hex64(s.Cluster), Root: s.Root, Hops: s.Hops, BitsPerSecond: s.BitsPerSecond,
		Messages: s.Messages, End: s.End, DiskBytes: s.DiskBytes, DiskFull: s.DiskFull, Damaged: s.Damaged,
		Unavailable: s.Unavailable, DiskLimit: s.DiskLimit, DiskRefusing: s.DiskRefusing, GivenUp: s.GivenUp,
		KeptSince: s.KeptSince, SOSKeptSince: s.SOSKeptSince, OtherVersion: s.OtherVersion, Reasons: s.Reasons,
		Counters: Counters{
			Saved: s.Saved, Handed: s.Handed, Received: s.Received, Duplicates: s.Duplicates, Invalid: s.Invalid,
			Pulled: s.Pulled, Refused: s.Refused, Dials: s.Dials, BytesSent: s.BytesSent, BytesReceived: s.BytesReceived,
			Syncs: s.Syncs, FailedSyncs: s.FailedSyncs,
		},
	}
	for _, key := range append([]ed25519.PublicKey{s.First}, s.Former...) {
		if text := hex.EncodeToString(key); text != "" && !slices.Contains(doc.Earlier, text) {
			doc.Earlier = append(doc.Earlier, text)
		}
	}
	for _, l := range s.Links {
		doc.Links = append(doc.Links, Link{
			Peer: hex64(uint64(l.Peer)), Eager: l.Eager, Parent: l.Parent,
			RoundTripSeconds: l.RoundTrip.Seconds(), AgeSeconds: l.Age.Seconds(), Queued: l.Queued,
			Path: l.Path, BitsPerSecond: l.BitsPerSecond, Beyond: l.Beyond,
		})
	}
	for _, c := range s.Closed {
		doc.Closed = append(doc.Closed, ClosedLink{Peer: hex64(uint64(c.Peer)), Cause: c.Cause, AgoSeconds: c.Ago.Seconds()})
	}
	return doc
}

func hex64(n uint64) string { return fmt.Sprintf("%016x", n) }
