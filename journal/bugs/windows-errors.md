# Two checks compared with errors that Windows never returns

**Found by** a model, reading the code. The socket of a killed node would not be replaced, and an address in use would get no advice.

**Cause and fix.** On Windows, Go's `syscall.ECONNREFUSED` and `EADDRINUSE` are invented numbers. The checks now use Winsock's 10061 and 10048.

**Test.** None: it is built for Windows, and could not be run there. **Cost.** None.
