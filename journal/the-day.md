# Flying Larkspur's day

**The question for a quiet machine of 32 cores.** Does the day count, and what does it score? On twelve shared cores it ran to its end with every answer right,
but the host stole 7.5% of the time, and four nodes were swamped at 5,000 tps. That says nothing of what moves cost tenants.
