# `append --json` replaced unpaired surrogates

An independent tester (a model) who followed up leads found that the keys `\udc80` and `\udcff` were both stored as U+FFFD.
Only the raw bytes were validated, and `encoding/json` replaces such escapes. The fix refuses the line and names the escape,
at the cost of a further scan of each line. The test is `TestUnpairedSurrogateEscapeIsRefused`.
