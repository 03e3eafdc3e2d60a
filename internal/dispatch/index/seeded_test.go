package index

import _ "floodlight.example/floodlight/internal/support/seeded"
