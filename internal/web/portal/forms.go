package portal

import (
	"cmp"
	"crypto/rand"
	"net/http"
	"strconv"
	"strings"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/web/api/schema"
)

// form is what she has typed. It is shown again if it cannot be sent.
type form struct {
	Text, Name, People string
	Life, Other        string // each is empty unless it is ticked
	Call               string // that it adds news to
	Key                string // the same for each try, so that a second tap sends nothing more
}

func (v *visit) field(name string) string {
	return strings.TrimSpace(strings.ReplaceAll(strings.ToValidUTF8(v.r.Form.Get(name), "\uFFFD"), "\r\n", "\n"))
}

func (v *visit) readForm() {
	v.Form = form{Other: v.field("other"), Call: v.field("call"), Key: rand.Text()}
	if v.r.Method == http.MethodPost {
		f := &v.Form
		f.Text, f.Name, f.People, f.Life, f.Key = v.field("text"), v.field("name"), v.field("people"), v.field("life"), cmp.Or(v.field("key"), f.Key)
	}
}

func (v *visit) home() {
	v.readBoard()
	if len(v.Board.All()) > 0 || v.Board.Status != nil {
		v.keepPass()
	} else if v.r.Form.Has("find") && !v.Board.Unread {
		v.Trouble, v.pass = cmp.Or(v.Trouble, v.Say.NotFound), v.ownPass()
		v.readBoard()
	}
	v.Form.Key = rand.Text()
	v.show(http.StatusOK, "home")
}

func (v *visit) askSOS() {
	v.readForm()
	v.readBoard()
	v.show(http.StatusOK, "sos")
}

func (v *visit) askSafe() {
	v.readForm()
	v.show(http.StatusOK, "safe")
}

// sendSOS makes a call, or adds news to one. News only adds words and raises the danger, since its pass may have been overheard.
func (v *visit) sendSOS() {
	v.readForm()
	doc := schema.Act{Device: v.device(), Intent: call.Intent{Text: v.Form.Text, Name: v.Form.Name}}
	if people, err := strconv.Atoi(v.Form.People); err == nil && people > 0 && people <= call.MaxPeople {
		doc.People = people
	} else if v.Form.People != "" {
		doc.Text = strings.TrimSpace(doc.Text + "\n" + v.Say.People + ": " + v.Form.People)
	}
	if v.Form.Life != "" {
		doc.Danger = call.Life
	}
	news := call.Intent{Text: doc.Text}
	// A form from before her call, sent again or from another tab, is no second call.
	if v.Form.Call == "" && v.Form.Other == "" && v.field("exercise") == "" {
		v.readBoard()
		if open := v.Board.own(); open != nil && open.saysOnly(doc.Intent) {
			v.finish(nil, "sos")
			return
		} else if open != nil {
			v.Form.Call, news = open.ID, v.inWords(doc.Intent)
		}
	}
	var saved schema.Acted
	var refusal *schema.Problem
	old, notNews := floodlight.ParseID(v.Form.Call)
	if notNews == nil {
		news.Act, news.Danger = call.Update, doc.Danger
		refusal = v.ask(v.r.Context(), http.MethodPost, "/v1/calls/"+old.String()+"/acts", v.Form.Key, schema.Act{Device: doc.Device, Intent: news}, &saved)
		doc.Continues = new(schema.ID(old))
	}
	// If that call can take no more, her words must reach the crews all the same.
	if notNews != nil || refusal != nil && (refusal.Status == http.StatusNotFound || refusal.Status == http.StatusConflict) {
		doc.ForOther, doc.Exercise = v.Form.Other != "", v.field("exercise")
		refusal = v.ask(v.r.Context(), http.MethodPost, "/v1/calls", v.Form.Key, doc, &saved)
	}
	if refusal == nil {
		v.recent.add(v.pass, floodlight.ID(saved.Call).String())
	} else {
		v.readBoard()
	}
	v.finish(refusal, "sos")
}

// inWords gives a form's details as news. Her name stays private, as it is in a call.
func (v *visit) inWords(said call.Intent) call.Intent {
	news := call.Intent{Text: said.Text}
	if said.People != 0 {
		news.Text = strings.TrimSpace(news.Text + "\n" + v.Say.People + ": " + strconv.Itoa(said.People))
	}
	if said.Name != "" {
		news.Private = v.Say.NameIs + ": " + said.Name
	}
	return news
}

func (v *visit) sendSafe() {
	if v.readForm(); v.Form.Name == "" {
		v.Trouble = v.Say.NeedsName
		v.show(http.StatusBadRequest, "safe")
		return
	}
	doc := schema.CheckIn{Device: v.device(), Name: v.Form.Name, Text: v.Form.Text}
	v.finish(v.ask(v.r.Context(), http.MethodPost, "/v1/safe", v.Form.Key, doc, &struct{}{}), "safe")
}

// finish leads home, or shows a form again with why it was not sent.
func (v *visit) finish(refusal *schema.Problem, page string) {
	if refusal == nil {
		http.Redirect(v.w, v.r, v.Link(""), http.StatusSeeOther)
		return
	}
	switch refusal.Status {
	case http.StatusRequestEntityTooLarge:
		v.Trouble = v.Say.TooLong
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		v.Trouble = v.Say.Busy
	default:
		v.Trouble = v.Say.Failed + " (" + cmp.Or(refusal.Message, http.StatusText(refusal.Status)) + ")"
	}
	v.show(refusal.Status, page)
}
