# One dictionary for a home

## The problem

In the profile of a replica of 40, zstd was the largest item of the data path: 0.09 core when calm, and 0.17 in a storm. An event took about 3.3 µs, against 0.9 in a tight loop.

Each of the 40 lanes had its own dictionary. With its tables that is some 42 KiB, which zstd reads at random, and each read waits for the one before. A replica wants about 13 events of each entry, so it pulled nearly all of a dictionary from memory for those, one line at a time.

## Options

A throwaway program visited 40 lanes in turn, with made-up events of 370 bytes, and read 48 MB between rounds to empty the caches. The figures are µs an event, the median of 41 rounds, on a busy machine.

| Events from each lane | 1 | 3 | 13 | 100 |
|---|---|---|---|---|
| A context and a dictionary for each lane, as before | 14.4 | 8.1 | 3.5 | 1.2 |
| One context for all | 13.1 | 7.7 | 3.4 | 1.1 |
| That, and the tables read in order first | 5.9 | 3.2 | 2.0 | 1.0 |
| **One context, and five dictionaries** | **4.6** | **2.2** | **1.3** | **0.9** |

Reading the tables first needs a private pointer of the library, and a guess at the size of a C structure. It was not built.

## Who trains the shared one

Every replica of a home applies all its lanes, so each leader already holds the first lane's dictionary. It carries those bytes as its own. No format changes, and readers notice by the contents that two dictionaries are the same.

- A lane may have one busy topic with events of its own kind. So each leader still trains, and borrows only if its recent events grow by at most 3%.
- A dictionary may be used for 150 s from its first sample. Borrowing adds up to 24 s, so a lane now carries its own for 126 s, and trains every 100 s. A leader whose copy of the first lane lags would add that lag, until it is judged sick and hands its lanes over.

[The data path](the-data-path.md#each-change) has the gain on real machines.
