package capxml

import "testing"

func TestAnEndForTwoAlertsEndsOnlyWhatItNames(t *testing.T) {
	ash, birch := alert(0, "Alert", block("Flood", "Ash", "")), alert(1, "Alert", block("Flood", "Birch", ""))
	stories{
		"one area": {
			lines{ash, birch, safe(10, "Ash", 0, 1)}, lines{"ALL CLEAR. Safe Ash", "Flood Birch [elsewhere: ALL CLEAR. Safe Ash] ?"},
		},
		"both, but not the update of one": {
			lines{ash, birch, update(10, "Ash", 0), alert(20, "Cancel", "", 0, 1)}, lines{"E10 Ash [unordered: An earlier alert.] ?"},
		},
	}.run(t)
}

func TestASendersOwnAreaParagraphKeepsNoOrderStanding(t *testing.T) {
	order := alert(0, "Alert", block("Leave", "Ash", "<description>Go now.\n\nArea: all homes north of the bridge</description>"))
	stories{"cancelled": {lines{order, cancel(10, "Ash", 0)}, nil}}.run(t)
}
