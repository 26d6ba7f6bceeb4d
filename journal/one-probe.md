# One probe of a client
