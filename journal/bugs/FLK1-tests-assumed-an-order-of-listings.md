# FLK1: tests of walks assumed an order of listings

**Found by** CI, and traced by independent testing of the tests on 1270936f.

**How it showed.** Six tests of `client/archive` failed about once in 500 runs each, and far more often on crowded cores.

**Cause.** The tests were wrong. They move a file when a deep directory is listed, and took it that an earlier directory had been listed by then. A walk lists ahead, so it need not have been.

**Fix.** Every test that changes a tree at a listing now has the walk list one directory at a time (`listInOrder`). A test of the sweep looked only at the first call of a bundle, and so could pass without its move. It now looks at all.
The tester wrote these changes, and a second reader checked that no assertion is weaker.

**Test.** The six themselves. With each listing delayed behind its last sibling's, they failed every time before, and never after.
