package fleet

import (
	"crypto/subtle"
	"fmt"
	"net/http"
	"net/url"
)

// Each start of a machine draws a secret pass, and shows it with every request. A machine that is shown a new one asks
// the caller's own entry in the list of hosts whether it is theirs. So no secret has to be handed round, and a
// caller's source address, which a router may have changed, does not matter.

// checkPass fails unless a request is from the machine that it names.
func (f *Fleet) checkPass(r *http.Request, machine int) error {
	shown := r.URL.Query().Get("pass")
	if known, ok := f.passes.Load(machine); ok && same(known.(string), shown) {
		return nil
	}
	question, err := f.request(r.Context(), machine, "/vouch", 0, url.Values{"shown": {shown}}, nil)
	if err == nil {
		err = f.call(question, dialPatience, new(bool))
	}
	if err != nil {
		return fmt.Errorf("%s does not vouch for the caller: %w", f.Hosts[machine], err)
	}
	f.passes.Store(machine, shown)
	return nil
}

func (f *Fleet) serveVouch(w http.ResponseWriter, r *http.Request) {
	if !same(f.pass, r.URL.Query().Get("shown")) {
		http.Error(w, "that is not its pass", http.StatusForbidden)
		return
	}
	reply(w, true)
}

func same(a, b string) bool { return subtle.ConstantTimeCompare([]byte(a), []byte(b)) == 1 }
