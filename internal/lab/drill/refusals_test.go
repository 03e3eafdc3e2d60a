//go:build unix

package drill

import (
	"slices"
	"testing"
)

func TestNotesSayWhyStatusWasRefusedAndWhoseRoomItWas(t *testing.T) {
	const refused = `level=WARN msg="status was refused, since the mesh is full" narrowest=`
	var first, second meter
	first.readLog(1, refused+"processor over_rate=2 waited=3\n"+refused+"radios waited=1\n")
	first.readLog(2, `level=WARN msg="the node gets too little CPU for the traffic, so it takes SOS first" leaf=true`)
	second.readLog(7, refused+"processor waited=4\n"+`level=WARN msg="the mesh must wait for this node's CPU, so status may be refused" messages_a_second=90`)
	second.figures.Machine = 1
	want := []string{
		"By the nodes' logs, status was refused: 2 as over_rate, by the room of the processor; 7 as waited, by the room of the processor; 1 as waited, by the room of the radios.",
		"Nodes that held the mesh to the rate of their processors: 1 on machine 1, such as phone 7.",
	}
	if notes := refusalNotes([]Figures{first.figures, second.figures}); !slices.Equal(notes, want) {
		t.Errorf("the notes are %q", notes)
	}
	if notes := refusalNotes([]Figures{{}}); len(notes) > 0 {
		t.Errorf("a run with no refusals has the notes %q", notes)
	}
}
