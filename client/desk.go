package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"

	"github.com/go-json-experiment/json"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/roll"
	"floodlight.example/floodlight/internal/web/api/schema"
)

type (
	// Desk is all that a desk's screen shows: Counts, Calls by danger and wait, Stations, Crews and Orders.
	Desk = schema.Desk
	// Stage is "waiting", "assigned", "taken", "overdue" or "ended".
	Stage = index.Stage
	// Report is a Desk for the next shift, with what has ended too.
	Report = schema.Report
	// Group is a Call with its Duplicates, and the office that it has Reached.
	Group = schema.Group
	// Station is a node that says now and then that it is there, and which orders it holds.
	Station = roll.Station
	// Setting is a station's Name, Kind, Place and position.
	Setting = roll.Setting
	// Crew is a helper that has signed on, with its Jobs.
	Crew = schema.Crew
	// SignOn is a crew's Name and position, whether it is Off duty, and a Device if it is not the node itself.
	SignOn = schema.SignOn
	// Jobs is the calls that a crew was given, or is going to.
	Jobs = schema.Jobs
	// People have checked in as safe.
	People = schema.People
)

func get[T any](ctx context.Context, c *Client, path string) (doc T, err error) {
	err = c.call(ctx, http.MethodGet, path, nil, nil, &doc)
	return doc, err
}

// Desk returns the screen, with 25 calls after skip others. With no stage it has all open calls.
// Of the filter it takes Search, From and WithinM.
func (c *Client) Desk(ctx context.Context, stage Stage, filter Filter, skip int) (Desk, error) {
	query, err := schema.FormatFilter(filter)
	if err != nil {
		return Desk{}, err
	}
	query.Set("show", string(stage))
	query.Set("skip", strconv.Itoa(skip))
	return get[Desk](ctx, c, "/v1/desk?"+query.Encode())
}

// Report lists up to most open calls, and as many ended ones.
func (c *Client) Report(ctx context.Context, most int) (Report, error) {
	return get[Report](ctx, c, "/v1/report?format=json&limit="+strconv.Itoa(most))
}

// Group is like Call, with the calls that are joined to it. Its Version covers them too.
func (c *Client) Group(ctx context.Context, id string) (Group, error) {
	return get[Group](ctx, c, "/v1/calls/"+url.PathEscape(id))
}

// Stations returns first those that are silent, or lack an order.
func (c *Client) Stations(ctx context.Context) ([]Station, error) {
	doc, err := get[schema.Stations](ctx, c, "/v1/stations")
	return doc.Stations, err
}

// SetStation makes the node a station, or with the zero Setting none.
func (c *Client) SetStation(ctx context.Context, s Setting) error {
	if s == (Setting{}) {
		return c.call(ctx, http.MethodDelete, "/v1/station", nil, nil, &s)
	}
	body, err := json.Marshal(s)
	if err != nil {
		return err
	}
	return c.call(ctx, http.MethodPut, "/v1/station", nil, body, &s)
}

// ForgetStation takes one off every node's list until it speaks again. The node must trust its own key.
func (c *Client) ForgetStation(ctx context.Context, id string) error {
	return c.call(ctx, http.MethodDelete, "/v1/stations/"+url.PathEscape(id), nil, nil, &struct{}{})
}

// Crews returns them by name.
func (c *Client) Crews(ctx context.Context) ([]Crew, error) {
	doc, err := get[schema.Crews](ctx, c, "/v1/crews")
	return doc.Crews, err
}

// SignOn may be repeated at will: the node sends only what is worth the radio.
func (c *Client) SignOn(ctx context.Context, word SignOn) (crew Crew, err error) {
	err = c.post(ctx, "/v1/crews", "", word, &crew)
	return crew, err
}

// Jobs returns those of the crew that signed on with a device.
func (c *Client) Jobs(ctx context.Context, device string) (Jobs, error) {
	return get[Jobs](ctx, c, "/v1/jobs?device="+url.QueryEscape(device))
}

// CheckIn says that somebody is safe. The text may be empty, and the key is as for Send.
func (c *Client) CheckIn(ctx context.Context, name, text, idempotencyKey string) (floodlight.ID, error) {
	var saved schema.Saved
	err := c.post(ctx, "/v1/safe", idempotencyKey, schema.CheckIn{Name: name, Text: text}, &saved)
	return floodlight.ID(saved.ID), err
}

// People finds those who have checked in under a name, or under one whose words begin so.
func (c *Client) People(ctx context.Context, name string) (People, error) {
	return get[People](ctx, c, "/v1/safe?name="+url.QueryEscape(name))
}
