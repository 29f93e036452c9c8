select id, email, balance from public.customer
