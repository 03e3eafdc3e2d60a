// Package browsertest drives real Chromium from Go tests.
package browsertest

import (
	"context"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

// patience is how long any one step may take. It is generous, for busy machines.
const patience = time.Minute

// Screen is the size of a tab, in CSS pixels.
type Screen struct{ Width, Height int64 }

// The screens that pages are tested on.
var (
	Narrow  = Screen{320, 568}
	Phone   = Screen{390, 780}
	Desktop = Screen{1280, 800}
)

// Tab is a tab of a browser. Its methods end the test if they fail.
type Tab struct {
	t       testing.TB
	ctx     context.Context
	browser context.Context
	close   func()
}

// Open starts a browser on a page, and runs the scripts first in each document. With no Chromium on PATH
// it fails the test, as does an uncaught exception or a breach of the page's security policy.
func Open(t testing.TB, address string, screen Screen, scripts ...string) *Tab {
	t.Helper()
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(findChromium(t)), chromedp.DisableGPU, chromedp.WSURLReadTimeout(patience),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.Flag("no-proxy-server", true),
		// No name resolves, so nothing that the browser does by itself can leave this machine. Tests give 192.0.2.* to their own namespaces.
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE 192.0.2.*"),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, stopBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	browser, closeFirst := chromedp.NewContext(ctx)
	t.Cleanup(func() {
		closeFirst()
		stopBrowser()
	})
	// The browser's first tab stays blank, so that a test can close any of its own.
	if err := chromedp.Do(browser); err != nil {
		t.Fatal(err)
	}
	return (&Tab{t: t, browser: browser}).Another(address, screen, scripts...)
}

// Another opens a tab in the same browser, which shares its storage.
func (tab *Tab) Another(address string, screen Screen, scripts ...string) *Tab {
	t := tab.t
	t.Helper()
	ctx, closeTab := chromedp.NewContext(tab.browser)
	watched := make(chan struct{})
	console := chromedp.Console(ctx)
	go func() {
		defer close(watched)
		for m, err := range console {
			if err != nil {
				return
			}
			if m.Type == chromedp.ConsoleException || strings.Contains(m.Text, "Content Security Policy") {
				t.Errorf("in the browser: %s", m.Text)
			}
		}
	}()
	tab = &Tab{t, ctx, tab.browser, sync.OnceFunc(func() {
		closeTab()
		<-watched
	})}
	t.Cleanup(tab.close)
	tab.Resize(screen)
	for _, script := range scripts {
		if _, err := chromedp.Call(ctx, page.AddScriptToEvaluateOnNewDocument, page.AddScriptToEvaluateOnNewDocumentParams{Source: script}); err != nil {
			t.Fatal(err)
		}
	}
	tab.Do(chromedp.Navigate(address))
	return tab
}

// Close closes the tab, as its user may at any moment.
func (tab *Tab) Close() { tab.close() }

func findChromium(t testing.TB) string {
	t.Helper()
	if testing.Short() {
		t.Skip("browser tests are not short")
	}
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	t.Fatal("this needs chromium on PATH")
	return ""
}

func run[T any](tab *Tab, what string, action chromedp.Action[T]) T {
	tab.t.Helper()
	ctx, cancel := context.WithTimeout(tab.ctx, patience)
	defer cancel()
	result, err := chromedp.Run(ctx, action)
	if err != nil {
		ctx, cancel := context.WithTimeout(tab.ctx, 5*time.Second)
		defer cancel()
		text, _ := chromedp.Run(ctx, chromedp.Evaluate[string]("document.body.innerText")) // the failure is err
		tab.t.Fatalf("%s: %v\nThe page says:\n%.3000s", what, err, text)
	}
	return result
}

// Do runs actions in order.
func (tab *Tab) Do(actions ...chromedp.Action[chromedp.Void]) {
	tab.t.Helper()
	run(tab, "driving the browser", chromedp.Steps(actions...))
}

// Eval returns the value of a JavaScript expression, or of the promise that it gives.
func Eval[T any](tab *Tab, expression string) T {
	tab.t.Helper()
	return run(tab, expression, chromedp.Evaluate[T](expression, chromedp.EvalAwaitPromise))
}

// Until waits for a JavaScript expression to be truthy.
func (tab *Tab) Until(expression string) {
	tab.t.Helper()
	Eval[bool](tab, fmt.Sprintf("(async () => { while (!(%s)) await new Promise((wake) => setTimeout(wake, 25)); return true })()", expression))
}

// See waits until an element that matches the selector is on show, and holds the text.
func (tab *Tab) See(selector, text string) {
	tab.t.Helper()
	tab.Until(shows(selector, text))
}

func shows(selector, text string) string {
	return fmt.Sprintf("[...document.querySelectorAll(%q)].some((e) => e.checkVisibility({visibilityProperty: true}) && e.innerText.includes(%q))", selector, text)
}

// Press puts the mouse button down on an element, once it is on show and takes taps, and returns what lifts it again.
func (tab *Tab) Press(selector string) (release func()) {
	tab.t.Helper()
	at := Eval[[2]float64](tab, fmt.Sprintf(`(async () => { for (;; await new Promise((wake) => setTimeout(wake, 25))) {
		const e = document.querySelector(%q);
		e?.scrollIntoView({block: "nearest"});
		const box = e?.getBoundingClientRect(), at = box && [box.x + box.width / 2, box.y + box.height / 2];
		const hides = (cover, c = cover.getBoundingClientRect()) => c.left <= at[0] && at[0] <= c.right && c.top <= at[1] && at[1] <= c.bottom;
		if (e?.contains(document.elementFromPoint(...at)) && ![...document.querySelectorAll("[data-settling]")].some((cover) => hides(cover))) return (window.aimedAt = performance.now(), at) } })()`, selector))
	mouse := func(event input.DispatchMouseEventType) {
		tab.Do(chromedp.MouseEvent(event, at[0], at[1], chromedp.ButtonLeft, chromedp.ClickCount(1)))
	}
	mouse(chromedp.MousePressed)
	return func() { mouse(chromedp.MouseReleased) }
}

// judgeClick watches the next click, which was aimed at a selector, and leaves in window.clicked what it hit instead.
// The pages promise to ignore taps on what has moved for 0.7 s, a person's time from aim to tap. A busy machine can take
// longer than any person, so a miss after that time is undone, and the page hears the press end at once, lest it be a hold.
const judgeClick = `{
	window.clickWatch?.abort();
	const selector = %q, {signal} = (window.clickWatch = new AbortController());
	const excused = (target) => {
		const wanted = document.querySelector(selector);
		return performance.now() - aimedAt >= 700 || (wanted && getComputedStyle(wanted).pointerEvents === "none" && !target.closest("button"));
	};
	window.clicked = "nothing";
	addEventListener("pointerdown", ({target}) => target.dispatchEvent(new PointerEvent("pointerup")), {signal});
	addEventListener("mouseup", ({target}) => { if (excused(target)) clicked = "ignored" }, {capture: true, signal});
	addEventListener("click", (event) => {
		clickWatch.abort();
		clicked = event.target.closest("tr[data-settling]") ? "ignored" : event.target.closest(selector) ? "" : excused(event.target) ? "ignored" : event.target.outerHTML;
		if (clicked) event.stopImmediatePropagation(), event.preventDefault();
	}, {capture: true, signal});
} true`

// Click clicks the middle of an element. If the page has meanwhile begun to ignore taps on it, as it does
// on what has just moved, Click waits and clicks again. Any other miss ends the test.
func (tab *Tab) Click(selector string) {
	tab.t.Helper()
	for deadline := time.Now().Add(2 * patience); ; {
		Eval[bool](tab, fmt.Sprintf(judgeClick, selector))
		tab.Press(selector)()
		if clicked := Eval[string](tab, `window.clicked ?? ""`); clicked == "" {
			return
		} else if clicked != "ignored" || time.Now().After(deadline) {
			tab.t.Fatalf("a click on %s hit %.200s", selector, clicked)
		}
	}
}

// Fill replaces what a field holds, as pasting or picking does.
func (tab *Tab) Fill(selector, text string) {
	tab.t.Helper()
	tab.See(selector, "")
	Eval[bool](tab, fmt.Sprintf(`(() => { const e = document.querySelector(%q); e.value = decodeURIComponent(%q);
		return ["input", "change"].every((type) => e.dispatchEvent(new Event(type, {bubbles: true}))) })()`,
		selector, url.PathEscape(text)))
}

// Type adds to what a field holds key by key, so that the field's own limits apply.
func (tab *Tab) Type(selector, text string) {
	tab.t.Helper()
	tab.See(selector, "")
	Eval[any](tab, fmt.Sprintf("document.querySelector(%q).focus(), 0", selector))
	tab.Keys(text)
}

// Keys presses keys wherever the focus is. As on a real keyboard, a key that the page takes for itself types nothing.
func (tab *Tab) Keys(text string) {
	tab.t.Helper()
	ctx, cancel := context.WithTimeout(tab.ctx, 2*patience)
	defer cancel()
	for _, r := range text {
		events := kb.Encode(r)
		down, up := *events[0], *events[len(events)-1]
		down.Text = events[1].Text
		for _, event := range []input.DispatchKeyEventParams{down, up} {
			if _, err := chromedp.Call(ctx, input.DispatchKeyEvent, event); err != nil {
				tab.t.Fatalf("pressing %q: %v", r, err)
			}
		}
	}
}

// Resize changes the screen.
func (tab *Tab) Resize(screen Screen) {
	tab.t.Helper()
	tab.Do(chromedp.EmulateViewport(screen.Width, screen.Height))
}

// Look checks that the page is no wider than the screen. If SCREENSHOTS names a folder, it saves a
// picture of the page there.
func (tab *Tab) Look(name string) {
	tab.t.Helper()
	if extra := Eval[int](tab, "document.documentElement.scrollWidth - innerWidth"); extra > 0 {
		tab.t.Errorf("%s is %d px wider than the screen", name, extra)
	}
	if dir := os.Getenv("SCREENSHOTS"); dir != "" {
		if err := os.WriteFile(filepath.Join(dir, name+".png"), run(tab, "a screenshot", chromedp.FullScreenshot(100)), 0o644); err != nil {
			tab.t.Fatal(err)
		}
	}
}
