# P8 and K10: changes 128 levels down made no event

**How it showed.** A file was made 130 levels beneath a watched directory, with no event and no error. C9 and S19 have the same case.

**Cause.** An event's chain of directories was cut at 128, and nothing bounded a tree's depth.

**Fix.** Under [rules 4](../specification-2.md) an event concerns its whole way, and a request whose way has over 256 steps is refused.

**Cost.** The rules changed. What a rename pushes below 256 levels cannot be reached until it is moved up again, and an event's path is cut to its last name beyond 1,024 bytes.

**Test.** `TestConformance/limits/deep_feed`, for every variant.

**Attacked.** That test makes a file at the greatest depth, and finds its event. It then pushes the directory beyond that depth by a rename above, and a write by its number is refused.
