# The door refuses a load that the home could store

**Found by** a model checking which tests had been eased. Three cases of `AdmissionControllerTest` threw refusals away. All three are of the door in front of a model of a home, and were not tried on real processes.

| Scene | Refused | Cause | Fix |
|---|---|---|---|
| A sudden start at 70% of the capacity | 20,019 in the first second | The line grew while the window was still finding the rate. That passed for a flood, which shortened the window | A long line counts only once requests have waited for a whole round, and the rate has grown by under a quarter |
| A far home's round trip goes from 60 to 600 ms, at half the capacity | 30,798 | A slower answer was believed only while nothing waited, and now something always did | An answer's time, less what the bytes ahead of it take at the present rate, is distance. An overload cancels it |
| Slow hosts at 5% of the capacity, after an overload | For 6 s | An overload's short window could not carry even that load, and its refusals kept the overload going | It ends once under half is offered of the most that it stored |

**Tried.** With distance found in the same way for the own region's home, 7 of 9 hard `overload` seeds failed. So it is only for other regions.

**Overloads** fare about the same. Of 24 new seeds, 1 fails, and 2 did before. Of the 9 that had each failed on some build, 4 fail, and 2 did before; with only the first fix 2 do, and with only the third 1. I traced two failures. In both the home was storing steadily, but the calm load and the last retries together were still over that rate. So `known-overload` stays open.

**Tests.** `AdmissionControllerTest`, whose cases now count every refusal, and from one second after an overload.

**Cost.** In the first few rounds of a flood, a quiet project may wait behind it for the full 80 ms. After a far home stalls, an overload there is seen up to 1.5 s later.
