# Where the time goes

## The questions

| question | smallest cluster |
| --- | --- |
| Do 20 million plugs of `wild` keep 500 ms on six two-core nodes in three zones, through events of every kind? If not, which fleet does, and what stops a larger one? | Those six, and two senders of eight cores: 12.8 million readings a second at about 450 ns each |
