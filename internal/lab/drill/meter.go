//go:build unix

package drill

import (
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	json "github.com/go-json-experiment/json/v1"

	"floodlight.example/floodlight/internal/lab/drill/live"
	"floodlight.example/floodlight/internal/lab/drill/rig"
	"floodlight.example/floodlight/internal/lab/drill/timesheet"
)

// Figures say what a run cost one machine, since its last start, and whether it kept up with real time.
type Figures struct {
	Machine   int   `json:"machine"`
	Phones    int   `json:"phones"`
	Cores     int   `json:"cores"`
	Speed     int   `json:"speed,omitempty"` // as measured or given, on several machines
	HandOvers int64 `json:"hand_overs"`

	RadioLateP99S  float64 `json:"radio_late_p99_s"`
	RadioLateMaxS  float64 `json:"radio_late_max_s"`
	ScriptLateP99S float64 `json:"script_late_p99_s"` // of sends and faults
	// BusiestShare is the share of the drill's cores in use, by any program, in the busiest five seconds. Linux only.
	BusiestShare float64 `json:"busiest_cpu_share"`
	// MostStolenShare is the same for what a virtual machine's host took back, which counts as use.
	MostStolenShare float64 `json:"most_stolen_cpu_share"`

	NodesCPUS            float64 `json:"nodes_cpu_s"`
	HarnessCPUS          float64 `json:"harness_cpu_s"` // the radio and the applications
	MostNodeResidentMB   float64 `json:"most_node_resident_mb"`
	FailedHandOvers      int     `json:"failed_hand_overs"`
	FirstHandOverFailure string  `json:"first_hand_over_failure,omitempty"`

	Refusals     map[string]int `json:"refusals,omitempty"`      // of status, by cause
	NarrowPhones []int          `json:"narrow_phones,omitempty"` // that reported the room of their processors

	Samples []timesheet.Sample `json:"samples"`
}

// meter gathers a machine's Figures while it runs.
type meter struct {
	saved, handed, troubles atomic.Int64
	connections             atomic.Uint64

	mu      sync.Mutex
	figures Figures
	script  live.Lateness
	sampled MachineCPU
	diskS   float64 // see noteBlocked
}

func (m *meter) start() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.sampled = ReadMachineCPU()
}

func (m *meter) stop() {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it cannot fail
	m.mu.Lock()
	defer m.mu.Unlock()
	m.figures.HarnessCPUS = time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

// sampleBusy returns the share of the drill's cores that was in use since the last sample.
func (m *meter) sampleBusy() (share float64) {
	cpu := ReadMachineCPU()
	m.mu.Lock()
	defer m.mu.Unlock()
	if busy, idle := cpu.BusyS-m.sampled.BusyS, cpu.IdleS-m.sampled.IdleS; busy > 0 {
		share = busy / (busy + idle)
		m.figures.MostStolenShare = max(m.figures.MostStolenShare, (cpu.StolenS-m.sampled.StolenS)/(busy+idle))
	}
	m.sampled, m.figures.BusiestShare = cpu, max(m.figures.BusiestShare, share)
	return share
}

// MachineCPU is the time, since the machine started, of the cores that this process may run on.
// BusyS includes the last two.
type MachineCPU struct{ BusyS, IdleS, StolenS, KernelS float64 }

// ReadMachineCPU returns zeros where there is no /proc.
func ReadMachineCPU() MachineCPU {
	stat, _ := os.ReadFile("/proc/stat")
	return sumCPU(string(stat), rig.AllowedCores())
}

func sumCPU(stat string, counts func(core int) bool) MachineCPU {
	const ticksPerSecond = 100
	var busyTicks, idleTicks, stolenTicks, kernelTicks float64
	for line := range strings.Lines(stat) {
		var name string
		var user, nice, system, idle, iowait, irq, softirq, steal float64
		_, _ = fmt.Sscan(line, &name, &user, &nice, &system, &idle, &iowait, &irq, &softirq, &steal) // other lines are passed over
		if core, err := strconv.Atoi(strings.TrimPrefix(name, "cpu")); err == nil && counts(core) {
			busyTicks, idleTicks = busyTicks+user+nice+system+irq+softirq+steal, idleTicks+idle+iowait
			stolenTicks, kernelTicks = stolenTicks+steal, kernelTicks+system+irq+softirq
		}
	}
	return MachineCPU{busyTicks / ticksPerSecond, idleTicks / ticksPerSecond, stolenTicks / ticksPerSecond, kernelTicks / ticksPerSecond}
}

// noteBlocked takes the threads that wait for a disk just now to have done so for some time.
func (m *meter) noteBlocked(elapsed time.Duration) {
	stat, _ := os.ReadFile("/proc/stat") // as in ReadMachineCPU
	_, line, _ := strings.Cut(string(stat), "procs_blocked")
	var threads float64
	_, _ = fmt.Sscan(line, &threads)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.diskS += threads * elapsed.Seconds()
}

func (m *machine) sample() {
	cpu, threads := ReadMachineCPU(), m.rig.Threads()
	s := timesheet.Sample{
		AtS: m.now().Seconds(), ProgramsS: cpu.BusyS - cpu.KernelS - cpu.StolenS, KernelS: cpu.KernelS, StolenS: cpu.StolenS, IdleS: cpu.IdleS,
		ComputingS: threads.Computing.Seconds(), ReadyS: threads.Ready.Seconds(), HandOvers: float64(m.meter.handed.Load()),
	}
	for number := range m.phones {
		s.SendingS += 8 * float64(m.rig.Air.Airtime(number)[0]) / (1e6 * m.World.MbitS(number))
	}
	m.meter.mu.Lock()
	defer m.meter.mu.Unlock()
	s.DiskS = m.meter.diskS
	m.meter.figures.Samples = append(m.meter.figures.Samples, s)
}

func (m *meter) late(by time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.script.Add(by)
}

func (m *meter) spent(cost rig.Cost) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.figures.NodesCPUS += cost.CPU.Seconds()
	m.figures.MostNodeResidentMB = max(m.figures.MostNodeResidentMB, float64(cost.ResidentBytes)/1e6)
}

func (m *meter) failedTake(err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.figures.FailedHandOvers++; m.figures.FailedHandOvers == 1 {
		m.figures.FirstHandOverFailure = err.Error()
	}
}

func (m *machine) showProgress() {
	late, _ := m.rig.Air.Lateness()
	m.say("%5.0f s of %.0f  %d saved, %d handed over, CPU %.0f%%, radio %.1f ms late at p99",
		m.now().Seconds(), m.World.DurationS, m.meter.saved.Load(), m.meter.handed.Load(), 100*m.meter.sampleBusy(), 1000*late.Seconds())
}

func (m *machine) summary() []byte {
	p99, worst := m.rig.Air.Lateness()
	f := m.meter.figures
	f.Machine, f.Phones, f.Cores, f.HandOvers = m.Index, len(m.phones), runtime.NumCPU(), m.meter.handed.Load()
	f.Speed = max(m.Speed, 0)
	f.RadioLateP99S, f.RadioLateMaxS, f.ScriptLateP99S = p99.Seconds(), worst.Seconds(), m.meter.script.Quantile(0.99).Seconds()
	text, _ := json.Marshal(f) // every number is finite
	return text
}
