# What the last fixes cost

Three alternating runs of `bench faults --node-cores 2 --window 60 --faults 6 --seed 7`, with 400,000 plugs, on a machine of their own. Every exact result was right, and no reading was refused.

| | `33647a59` | `a3dabb5e` |
| --- | --- | --- |
| worst delay, ms | 264, 227, 203 | 190, 191, 248 |
| median delay, ms | 37, 36, 36 | 35, 35, 37 |
| cores | 1.84, 1.91, 1.99 | 1.94, 1.95, 1.99 |
