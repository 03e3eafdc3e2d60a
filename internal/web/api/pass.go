package api

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"net/http"
	"slices"

	"floodlight.example/floodlight/internal/dispatch/call"
)

// A desk's device may be a plain name, or in a raw message, so a guest who names one proves nothing. A browser that has the
// desk's token is given a pass for its device, with which it can go on with its own calls as a guest.

const passHeader = "Floodlight-Pass"

type deskTokenKey struct{}

// passFor is empty where there is no desk's role. A new token for the desk voids every pass.
func passFor(r *http.Request, device string) string {
	token, _ := r.Context().Value(deskTokenKey{}).(string)
	if token == "" || device == "" {
		return ""
	}
	mac := hmac.New(sha256.New, []byte(token))
	mac.Write([]byte("floodlight pass " + device))
	return base64.RawURLEncoding.EncodeToString(mac.Sum(nil))
}

// IssuePass returns the pass for a device, if the request is the desk's.
func IssuePass(r *http.Request, device string) string {
	if RoleOf(r) != Desk {
		return ""
	}
	return passFor(r, device)
}

// HasPass reports whether a guest's request proves that her device has been the desk's.
func HasPass(r *http.Request, device string) bool {
	pass := r.Header.Get(passHeader)
	return pass != "" && RoleOf(r).Guest() && same(pass, passFor(r, device))
}

// SpeakerOf gives the phone that names a device each identity that its request can prove.
func SpeakerOf(r *http.Request, device string) call.Speaker {
	role := RoleOf(r)
	who := call.Speaker{Devices: []string{role.Device(device)}, Secret: device}
	switch {
	case device == "":
	case !role.Guest(): // she may have been a guest before
		who.Devices = slices.Compact(append(who.Devices, device, Crew.Device(device)))
	case HasPass(r, device):
		who.Callers = []string{Desk.Device(device), device}
	}
	return who
}

// deviceFor is the device that a guest's message carries: the desk's, for her word on a call that she made as that.
func (s *server) deviceFor(r *http.Request, body call.Body) (string, error) {
	if callersAct, _ := Resident.maySay(body); callersAct && HasPass(r, body.Device) {
		help, _, err := s.callByID(r.Context(), body.Call)
		if err != nil || madeBy(help, body.Device) || madeBy(help, Desk.Device(body.Device)) {
			return help.First.Device, err
		}
	}
	return RoleOf(r).Device(body.Device), nil
}
