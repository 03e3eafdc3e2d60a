// Package meshtest is a mesh inside one process, for an application's own tests.
//
// Its nodes are real, with real folders and signatures. Only the radio is made up. Under
// testing/synctest, the mesh's waits take no real time.
package meshtest

import (
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"sync"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/radio"
	"floodlight.example/floodlight/radio/inproc"
)

// Mesh is a set of named phones. Its methods may be called from any goroutine.
type Mesh struct {
	dir string
	air inproc.Air

	mu     sync.Mutex
	phones map[string]*phone
}

type phone struct {
	addr    radio.Addr
	options []Option
	node    *floodlight.Node // nil while it is stopped
}

// Option changes a node's Config, such as its Clock or MaxBytes, at each start. Dir and Radio are already set.
type Option func(*floodlight.Config)

// New makes an empty mesh that keeps its nodes' folders under dir, such as t.TempDir().
func New(dir string) *Mesh { return &Mesh{dir: dir, phones: map[string]*phone{}} }

// phone makes a name known at its first use, so that Connect may come before Add.
func (m *Mesh) phone(name string) *phone {
	if m.phones[name] == nil {
		m.phones[name] = &phone{addr: radio.Addr(len(m.phones) + 1)}
	}
	return m.phones[name]
}

// Dir is a node's data folder. While the node is stopped, a test may copy, restore or remove it.
func (m *Mesh) Dir(name string) string { return filepath.Join(m.dir, "node-"+url.QueryEscape(name)) }

// Add starts a node. It is in range of nobody until Connect says so.
func (m *Mesh) Add(name string, options ...Option) (*floodlight.Node, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	p := m.phone(name)
	if p.node != nil {
		return nil, fmt.Errorf("the mesh already has a node %q", name)
	}
	p.options = options
	return m.start(name, p)
}

// Restart stops a node if it is running, and starts it again with its folder, options and neighbours.
func (m *Mesh) Restart(name string) (*floodlight.Node, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.stop(name); err != nil {
		return nil, err
	}
	return m.start(name, m.phones[name])
}

// Stop closes a node. Its folder stays.
func (m *Mesh) Stop(name string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.stop(name)
}

// Connect puts each of the named nodes in range of the next. They link by themselves.
func (m *Mesh) Connect(chain ...string) {
	for i := 1; i < len(chain); i++ {
		m.setRange(chain[i-1], chain[i], true)
	}
}

// Cut puts two nodes out of range, and ends their link.
func (m *Mesh) Cut(a, b string) { m.setRange(a, b, false) }

// Close stops every node.
func (m *Mesh) Close() (err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for name := range m.phones {
		err = errors.Join(err, m.stop(name))
	}
	return err
}

func (m *Mesh) setRange(a, b string, inRange bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.air.SetRange(m.phone(a).addr, m.phone(b).addr, inRange)
}

func (m *Mesh) start(name string, p *phone) (_ *floodlight.Node, err error) {
	cfg := floodlight.Config{Dir: m.Dir(name), Radio: m.air.NewRadio(inproc.DefaultLimits(p.addr))}
	for _, option := range p.options {
		option(&cfg)
	}
	p.node, err = floodlight.Open(cfg)
	return p.node, err
}

func (m *Mesh) stop(name string) error {
	p := m.phones[name]
	if p == nil {
		return fmt.Errorf("the mesh has no node %q", name)
	}
	node := p.node
	if p.node = nil; node == nil {
		return nil
	}
	return node.Close()
}
