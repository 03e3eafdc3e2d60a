package wire_test

import _ "floodlight.example/floodlight/internal/support/seeded"
