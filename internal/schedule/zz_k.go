package schedule
import ("time";"floodlight.example/floodlight/internal/knob";"floodlight.example/floodlight/internal/link")
var (
 kStuck = knob.F("stuck", 0)
 kPack = int(knob.F("pack", 700))
)
func (s *Scheduler) stuckAfter() time.Duration { return max(stuckAfter, time.Duration(kStuck*1e9/float64(s.bytesPerSecond))) }
func (s *Scheduler) InRadio(slot link.Slot) int { return s.outlets[slot].inRadio }
