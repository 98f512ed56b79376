# Forty million uneven plugs on thirty nodes

## The question

| question | smallest cluster |
| --- | --- |
| Do 30 two-core nodes carry 40 million plugs of `wild` within 500 ms through two losses? Do the partitions have their voters within 60 s of the decision to rebuild, and are the copies whole in five minutes? | Those 30, and five senders of eight cores: 25.6 million readings a second at about 450 ns each, with room to catch up |
