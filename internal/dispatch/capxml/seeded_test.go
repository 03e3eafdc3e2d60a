package capxml

import _ "floodlight.example/floodlight/internal/support/seeded"
