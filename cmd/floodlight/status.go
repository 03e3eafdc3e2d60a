package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/client"
	"floodlight.example/floodlight/internal/web/api/schema"
)

func newStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show a node's links, and whether it is up to date",
		Example: `  floodlight status
  floodlight status --json | jq .catching_up`,
		Args: func(_ *cobra.Command, args []string) error {
			if len(args) > 0 {
				return usageErrorf("status takes no text; to send a status message, use 'floodlight send'")
			}
			return nil
		},
	}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	return clientCommand(cmd, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		status, err := statusOf(cmd.Context(), c)
		switch {
		case err != nil:
			return err
		case *asJSON:
			return printJSON(cmd.OutOrStdout(), status)
		}
		return printStatus(cmd.OutOrStdout(), status)
	})
}

func printStatus(out io.Writer, s client.Status) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "node\t%s, up %v, version %s\n", s.Fingerprint, roundSeconds(s.UptimeSeconds, time.Second), s.Version)
	fmt.Fprintf(table, "state\t%s\n", strings.Join(nodeStates(s), "; "))
	fmt.Fprintf(table, "messages\t%s, in %s\n", humanize.Comma(int64(s.Messages)), humanize.Bytes(uint64(s.DiskBytes)))
	fmt.Fprintf(table, "history\t%s\n", describeHistory(s))
	if s.TrustFault != "" {
		fmt.Fprintf(table, "trust\tthe list of keys needs mending, so orders may be missing: %s\n", oneLine(s.TrustFault))
	}
	if s.MaxLinks > 0 {
		fmt.Fprintf(table, "radio\t%s, as its neighbours list it among their links\n", s.Addr)
	}
	if s.RadioKey != "" {
		fmt.Fprintf(table, "radio key\t%s, by which a meeting node admits it\n", s.RadioKey)
	}
	switch {
	case s.MaxLinks == 0:
		fmt.Fprintln(table, "links\tnone: the node has no radio")
	case s.Alone:
		fmt.Fprintf(table, "links\t0 of %d\n", s.MaxLinks)
	default:
		fmt.Fprintf(table, "links\t%d of %d, in cluster %s\n", len(s.Links), s.MaxLinks, s.Cluster)
	}
	for _, link := range s.Links {
		role := "spare"
		if link.Eager {
			role = "tree"
		}
		fmt.Fprintf(table, "\t%s\t%s\tup %v\tround trip %v\t%d queued%s\n", link.Peer, role,
			roundSeconds(link.AgeSeconds, time.Second), roundSeconds(link.RoundTripSeconds, 100*time.Microsecond), link.Queued, describePath(link))
	}
	if len(s.Links) > 0 {
		fmt.Fprintln(table, "\tA tree link carries every message. A spare one hears of them, and takes over if that fails.")
	}
	for _, link := range s.Closed {
		fmt.Fprintf(table, "\t%s\tclosed\t%v ago\t%s\n", link.Peer, roundSeconds(link.AgoSeconds, time.Second), link.Cause)
	}
	printGateway(table, s.Gateway)
	for _, act := range slices.Sorted(maps.Keys(s.Reasons)) {
		if causes := describeCauses(s.Reasons[act]); causes != "" {
			fmt.Fprintf(table, "%ss\t%s\n", act, causes)
		}
	}
	return table.Flush()
}

// describePath is empty for an ordinary link.
func describePath(l schema.Link) (text string) {
	rate := humanize.SIWithDigits(float64(l.BitsPerSecond), 0, "bit/s")
	switch l.Path {
	case floodlight.PathSlow:
		text = "\tslow line of " + rate
	case floodlight.PathThin:
		text = "\tthin line, so SOS and check-ins only"
	case floodlight.PathMarked:
		text = "\tmarked as thin, so SOS and check-ins only"
	default:
		return ""
	}
	if l.Beyond > 0 {
		text += ", to " + english.Plural(l.Beyond, "node", "")
	}
	return text
}

// describeHistory says how far back the node has everything.
func describeHistory(s client.Status) string {
	since := func(t time.Time) string { return "since about " + t.Local().Format("2006-01-02 15:04") }
	switch {
	case s.KeptSince.IsZero():
		return "all that it knows of"
	case s.SOSKeptSince.IsZero():
		return "every SOS, and status " + since(s.KeptSince)
	}
	return "SOS " + since(s.SOSKeptSince) + ", and status " + since(s.KeptSince)
}

// describeCauses lists those that have applied, with their counts.
func describeCauses(counts map[string]uint64) string {
	var causes []string
	for _, cause := range slices.Sorted(maps.Keys(counts)) {
		if counts[cause] > 0 {
			causes = append(causes, fmt.Sprintf("%d %s", counts[cause], cause))
		}
	}
	return strings.Join(causes, ", ")
}

func nodeStates(s client.Status) []string {
	states := []string{"up to date with its neighbours"}
	switch {
	case s.Alone && hearsGateways(s):
		states[0] = "linked to no node, so only what its gateway carries leaves it"
	case s.Alone:
		states[0] = "alone, so messages wait here until it finds a neighbour"
	case s.CatchingUp && s.Missing > 0 && s.Missing == s.Unavailable:
		states[0] = fmt.Sprintf("lacking about %s messages, which no neighbour has given it yet", humanize.Comma(int64(s.Missing)))
	case s.CatchingUp && s.Missing > 0:
		states[0] = fmt.Sprintf("catching up, with about %s messages to come", humanize.Comma(int64(s.Missing)))
	case s.CatchingUp:
		states[0] = "catching up"
	}
	if s.OtherVersion != 0 {
		states = append(states, fmt.Sprintf("a phone in range speaks link version %d, so it cannot link until both run one release", s.OtherVersion))
	}
	if s.Throttled {
		states = append(states, "short of CPU, so SOS come first")
	}
	if s.BeyondThinLines > 0 {
		states = append(states, "thin lines carry only SOS and check-ins to and from about "+english.Plural(s.BeyondThinLines, "node", ""))
	}
	if s.Rationed {
		states = append(states, "a slow line sets how much status is accepted")
	}
	if s.MeshFull {
		states = append(states, "the mesh is full, so only SOS is accepted")
	}
	if s.DiskRefusing {
		states = append(states, "the disk is full, so status is refused")
	} else if s.DiskFull {
		states = append(states, fmt.Sprintf("near its limit of %s, so others' oldest messages make way", humanize.Bytes(uint64(s.DiskLimit))))
	}
	if s.SharedKey {
		states = append(states, "a copy of its data folder is sending with the same key")
	}
	if s.Damaged > 0 {
		states = append(states, fmt.Sprintf("%d damaged records found", s.Damaged))
	}
	return states
}

func roundSeconds(seconds float64, to time.Duration) time.Duration {
	return time.Duration(seconds * float64(time.Second)).Round(to)
}
