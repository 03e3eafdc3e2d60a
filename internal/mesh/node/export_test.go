package node

import "floodlight.example/floodlight/internal/mesh/credit"

// LeaveSpillNumbers uses up all but so many.
func (n *Node) LeaveSpillNumbers(left uint64) { n.holdings.LeaveNumbers(left) }

// Report is that of a narrow place at the node.
func (n *Node) Report(r credit.Room) { n.admission.Report(r) }
