# Where the time goes

## The question
Where does a transaction's time go at Larkspur's full count and rate, 9,000 tenants at 60,000 tps, and what gives way first beyond it?
It needs one machine of 32 cores that does nothing else.
