{{ config(materialized='materialized_view') }}
select status, count(*) as purchases from {{ ref('ledger') }} group by status
