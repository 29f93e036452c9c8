select id, name, net::numeric from public.product
