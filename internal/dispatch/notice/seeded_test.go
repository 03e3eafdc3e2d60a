package notice

import _ "floodlight.example/floodlight/internal/support/seeded"
