# Retries prolong an overload (open)

**Found by** a model. Its test was marked in a837e849.

**How it shows.** An overloaded home of five can be slow to stop refusing. In 5 of 24 simulated floods of large arrays, with clients that retry, a home of five replicas still refused some publishes 2 s after the flood's last retry.

**Why it is open.** It has not been traced. No fix has been tried.

**Test.** Marked, in `HeavySeedsTest`.
