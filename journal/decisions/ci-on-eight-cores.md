# CI on eight cores

## The problem

The gate took 35 to 38 minutes on 32 cores. It must now pass on 8, within 90 minutes and better within 50.

## The question for a larger machine

Do the stages that eight cores have no room or time for still pass with level 2's fixes? And do the scripts of stalls and holds at full load, which a busy machine cannot judge? One machine of 32 cores answers both.
