from django.contrib import admin

from .models import Product, Purchase

admin.site.register(Product, search_fields=["name"], list_display=["name", "price"])
admin.site.register(Purchase, date_hierarchy="placed", list_filter=["buyer"])
