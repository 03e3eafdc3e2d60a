package floodlight

// gather tells the radio whether its events may wait for the timer, so that they share a wake-up.
func (n *Node) gather() {
	if on := n.core.Gathering(); on != n.gathering {
		n.gathering = on
		n.gatherer.Gather(on)
	}
}

// collect has the radio deliver those that wait. It lets go of the lock meanwhile.
func (n *Node) collect() {
	if n.gathering && !n.closed {
		n.core.Collecting(n.now())
		n.mu.Unlock()
		defer n.mu.Lock()
		n.gatherer.Collect()
	}
}
