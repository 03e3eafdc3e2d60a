package api

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
)

func postTo(handler http.Handler, role Role, path, body, key string) *httptest.ResponseRecorder {
	request, got := httptest.NewRequest(http.MethodPost, path, strings.NewReader(body)), httptest.NewRecorder()
	if request.Header.Set("Authorization", "Bearer "+testTokens[role]); key != "" {
		request.Header.Set("Idempotency-Key", key)
	}
	handler.ServeHTTP(got, request)
	return got
}

func TestNoRepeatedRequestSavesMoreThanAPhonesRations(t *testing.T) {
	for _, role := range []Role{Resident, Crew} {
		r, handler := rolesRig(t)
		began, random := time.Now(), rand.New(rand.NewPCG(1, uint64(role)))
		pick := func(from ...string) string { return from[random.IntN(len(from))] }
		own := r.do("POST /v1/calls", `{"text": "Help", "device": "one"}`, bearer(role)).id().String()
		for range 3000 {
			path := "/v1/calls/" + pick(own, strings.Repeat("f", 32), strings.Repeat("0", 32), strings.Repeat("e", 32)) + "/acts"
			body := fmt.Sprintf(`{"act": %q, "text": "x", "device": "one"}`, pick("cancel", "update", "note", "resolved", "on_my_way", "withdraw"))
			postTo(handler, role, path, body, pick("a", "a", "b"))
		}
		if saved, most := r.node.Status().Messages, 1+20+int(time.Since(began)/(4*time.Second)); saved > most || saved < 3 {
			t.Errorf("one %v had %d messages saved, where her rations allow %d", role, saved, most)
		}
	}
}

func TestPracticeLeavesTheRationOfRealCalls(t *testing.T) {
	_, handler := rolesRig(t)
	for code := http.StatusCreated; code != http.StatusTooManyRequests; {
		got := postTo(handler, Resident, "/v1/calls", `{"text": "Practice", "device": "one", "exercise": "`+call.NewExerciseID()+`"}`, "")
		if code = got.Code; code != http.StatusCreated && code != http.StatusTooManyRequests {
			t.Fatal(got.Body)
		}
	}
	if got := postTo(handler, Resident, "/v1/calls", `{"text": "Real", "device": "one"}`, ""); got.Code != http.StatusCreated {
		t.Error("her real call got", got.Body)
	}
}

func TestAStopDoesNotTurnASendInDoubtIntoARefusal(t *testing.T) {
	stopped, stop := context.WithCancel(t.Context())
	stop()
	for cause, want := range map[error]int{errors.New("the sync failed"): http.StatusInternalServerError, context.Canceled: http.StatusServiceUnavailable} {
		got := httptest.NewRecorder()
		route{http.MethodPost: func(http.ResponseWriter, *http.Request) error { return cause }}.
			ServeHTTP(got, httptest.NewRequestWithContext(stopped, http.MethodPost, "/v1/messages", nil))
		if got.Code != want {
			t.Errorf("%v became %d, want %d", cause, got.Code, want)
		}
	}
}

func TestRetriesAfterARestartCostNoRation(t *testing.T) {
	r, before := rolesRig(t)
	after := WithRoles(testTokens, New(r.node, Config{Token: "owner"}))
	send := func(handler http.Handler, key int) int {
		return postTo(handler, Resident, "/v1/calls", `{"text": "Help", "device": "one"}`, fmt.Sprint(key)).Code
	}
	saved := 0
	for send(before, saved) == http.StatusCreated {
		saved++
	}
	for key := range saved + 1 {
		if code := send(after, key); code != http.StatusCreated || saved == 0 {
			t.Errorf("after %d retries, her call got %d", key, code)
		}
	}
}
