package membership

import "floodlight.example/floodlight/internal/knob"

var (
	kCalm       = knob.S("calm", 6)
	kNoSeek     = knob.B("noseek", 0)
	kSurv       = knob.B("surv", 1)
	kPool       = knob.B("pool", 0)
	kMem        = knob.F("mem", 1)
	kBig        = knob.B("big", 0)
	kGate       = knob.S("gate", 0)
	kGone       = int(knob.F("gone", 0))
	kSeekLead   = knob.F("seeklead", 0)
	kLate       = knob.B("late", 0)
	kSwap       = knob.B("swap", 0)
	kSpacing    = knob.F("spacing", 10)
	kListen     = knob.F("listen", 0.35)
	kNewsWait   = knob.S("newswait", 5)
	kNarrowWait = knob.S("narrowwait", 7)
	kLoopWait   = knob.S("loopwait", 2)
	kNewsLead   = knob.F("newslead", 3)
	kRoomLead   = knob.F("roomlead", 5)
	kNovelLead  = knob.F("novellead", 8)
	kBigLead    = knob.F("biglead", 0)
	kPieceLead  = knob.F("piecelead", 2)
	kHubHears   = int(knob.F("hubhears", 127))
	kMinTurn    = knob.F("minturn", 0)
	kSmall      = knob.B("small", 1)
	kUnfilter   = knob.B("unfilter", 1)
	kSignal     = knob.F("signal", 0)
	kStale      = knob.F("stalepen", 2)
	kAdmitCalm  = knob.B("admitcalm", 0)
)
var kOracle, kOracle2 = knob.B("oracle", 0), knob.B("oracle2", 0)
var kFreeFilter = knob.B("freefilter", 0)
var kWideTurn = knob.F("wideturn", 1)
var kBigKeep = knob.B("bigkeep", 0)
var kReconn = knob.F("reconn", 0)
var kFewRival = knob.B("rival", 0)
var kCircle, kCircleMem, kSide, kCircleW, kRecirc, kSkipFull = int(knob.F("circle", 3)), knob.F("cmem", 1), knob.B("side", 0), knob.F("cw", 30), knob.B("recirc", 0), knob.B("skipfull", 0)
var kUnion = knob.B("union", 0)
var kBack, kAgain, kSmallAt, kUnsettled, kLarger, kAdmitWait, kCrowdedFor, kEven = knob.B("back", 0), knob.B("again", 1), knob.F("smallat", 0.6), knob.B("nowait", 0), knob.B("nolarger", 0), knob.S("admitwait", 2), knob.S("crowdedfor", 6), knob.S("even", 0)
var kUnknown, kCutLead, kTwo, kBarren = knob.B("unknown", 0), knob.F("cutlead", 4), knob.B("two", 0), knob.B("barren", 0)

func knobInt(b bool) int {
	if b {
		return 1
	}
	return 0
}
