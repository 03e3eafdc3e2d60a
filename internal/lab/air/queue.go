package air

// Queue is a heap of signals, in the order in which they must be handled. The zero Queue is empty.
type Queue struct{ heap []Signal }

// First returns the next signal, or nil. It is valid until the queue changes.
func (q *Queue) First() *Signal {
	if len(q.heap) == 0 {
		return nil
	}
	return &q.heap[0]
}

// Push adds a copy of a signal. It does not use container/heap, which would allocate for each one.
func (q *Queue) Push(s *Signal) {
	i := len(q.heap)
	q.heap = append(q.heap, *s)
	for ; i > 0 && s.Compare(&q.heap[(i-1)/2]) < 0; i = (i - 1) / 2 {
		q.heap[i] = q.heap[(i-1)/2]
	}
	q.heap[i] = *s
}

// Pop removes the next signal from a queue that is not empty.
func (q *Queue) Pop() Signal {
	size := len(q.heap) - 1
	first, last := q.heap[0], &q.heap[size]
	i := 0
	for child := 1; child < size; child = 2*i + 1 {
		if child+1 < size && q.heap[child+1].Compare(&q.heap[child]) < 0 {
			child++
		}
		if last.Compare(&q.heap[child]) <= 0 {
			break
		}
		q.heap[i], i = q.heap[child], child
	}
	q.heap[i] = *last
	last.Frame = nil
	q.heap = q.heap[:size]
	return first
}
