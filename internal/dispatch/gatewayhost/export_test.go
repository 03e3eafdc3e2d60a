package gatewayhost

func (h *Host) Stopped() <-chan struct{} { return h.stopped }
