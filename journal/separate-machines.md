# The whole fleet, and a large split, on separate machines

## The questions
1. **Do six machines of four cores keep the limit for all of Larkspur?** That is 9,000 tenants at 60,000 tps for 15 minutes, of which one tenant sends 20,000, beside PostgreSQL on the same machines.
   Is every tenant's data whole after one machine loses power at that rate? If the limit is missed, what binds, and which rate or count keeps it?
   It needs the six, and four machines for clients: three for the shops and one for the busy tenant.
2. **How fast does a split tenant load, how much disk does it take, and does catching up gain on 5,000 transfers a second?** A few GB on six machines and one for clients, and then 20 GB on twelve, to see what grows with the partitions. The answers size the next run.
3. **Does a tenant of 400 GB at 5,000 tps get more partitions within an hour, while a node dies, with no write lost or doubled?** If that cannot be loaded in 40 minutes, the most that can, and at least 100 GB.
   It needs as many machines as hold three copies, at 32 GiB of disk each.
