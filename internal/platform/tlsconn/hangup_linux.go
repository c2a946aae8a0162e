package tlsconn

import "golang.org/x/sys/unix"

// hangupEvent is the poll event of a socket whose peer has closed its side.
const hangupEvent = unix.POLLRDHUP
