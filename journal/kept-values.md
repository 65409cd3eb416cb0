# Kept values

## The problem

A watcher gets a topic's newest event. Once that was older than `retention`, it got `no_value`, so a widget that changes daily was nearly always blank.

## Options

Only the chosen ones were built. The figures here are arithmetic, and nothing was timed.

| Question | Chosen | Not chosen |
|---|---|---|
| Where does a value outlive the log? | In a table beside the heads, so that checkpoints, exports and repair carry it with no new protocol | Publishing it again: a full disk could then never free itself |
| Where do rows lie? | Outside the heap, found through a table of addresses | On the heap: five full homes count as 640 MiB, which a small heap cannot give, and a replica may not refuse another home's values |
| When does a replaced row go? | As the later event is applied. That costs one lookup for each topic in a batch, in lanes that have any kept value | In a sweep that compares rows with heads. Idle topics' heads are on disk, so each sweep would read one for nearly every row |
| Who may read a row? | Only a read that is marked as a watcher's | Any read of the last event. That needs no mark, but an old cursor that lacks one event would escape its reset |
| How does a restart find the rows since the checkpoint? | Batches with kept values reset one fixed digest. If a run has it, the log is applied again from the checkpoint | Always applying the log again, which slows the restart of those who keep nothing |
| Is the value compressed in the log? | No | Yes. But a replica that has just imported the heads may lack the dictionary, and applying cannot wait for it |

So kept events take their full size between regions. A topic that changes every second gains little from `keep`.

## What is left

- Batch version 3 has a field for the leader's wall time, so that adding one needs no further version. It is always 0, since nothing gives the packer a wall clock yet.
- Rows hold no project. Shares go by what a project has added in the last minutes, so one that adds slowly can fill its home's room.
